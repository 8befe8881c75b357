# r3-page-6: on the editors' page, Search below and the ZIP ignore the view

Wrong. **Open.** An independent test found it in 0.3.0.

**How it shows.** In Deleted files, a search for a file that is listed leaves the view, and says that there is none. Download as ZIP, there or on a search's results, gives the whole live folder. `cafe` doesn't find `Café`, and a space at the end makes a search miss.

**Cause.** Both go by the live folder alone.

**A fix, untried.** Search within the view, and offer the ZIP only where it has what is shown.

**Test.** None. It was seen by hand, in Chromium.

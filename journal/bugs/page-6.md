# page-6: a token with curly quotes locked the console's tab

**Found by** an independent test of the pages.

**Seen.** The console showed the browser's error about a header, and no form, also after a reload.

**Cause.** `fetch` threw before it sent anything, and only a 401 made the console forget a token.

**Fix.** A letter that no header can carry is sent as `?`, so the gateway says that the token is wrong.

**Test.** `a_token_with_curly_quotes_or_an_invisible_letter_is_just_wrong`.

**Cost.** None.

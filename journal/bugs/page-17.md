# page-17 to page-24: the editors' page said too little, or what wasn't so

**Found by** trying the page as an editor would. Every file had the right bytes.

| | how it showed | fix | test |
| --- | --- | --- | --- |
| page-17 | After its token had ended, **Make a link** gave a dead link, the player blamed the browser, and an earlier version's download showed XML. | Signing asks nobody, so each now sends a `HEAD` first, or on its error. A refusal leads to signing in. | `every_control_of_an_open_file_leads_to_signing_in_once_its_token_has_ended` |
| page-18 | A `read` token was told "None." of versions that it can't see. | It is told that it can't see them, and likewise of deleted files. An `add` token is told that it can't replace. | `a_token_that_may_not_write_is_told_what_it_cannot_see_or_do` |
| page-19 | The next token in a tab saw the last one's paths, with **Replace.** | Signing in keeps only the uploads that the token covers. | `the_next_token_is_shown_only_the_uploads_that_it_covers` |
| page-20 | On a phone a button seemed to belong to the name below, and the heading ran off the screen. | The divider is the row's, and the heading wraps. | `on_a_phone_each_button_is_with_its_own_name_and_nothing_runs_off_the_screen` |
| page-21 | In a versioned bucket a link outlasted its file's deletion, unannounced. | Sharing and deleting both say so. | `deleting_from_a_versioned_bucket_says_that_links_go_on` |
| page-22 | Of two dropped files of one name, one was saved as `f01 (1).txt`. | Chromium renames it, and folders too, before the page sees it. A name that was so already looks the same, so it is saved, with a notice. | `two_things_of_one_name_that_are_dropped_together_get_a_notice` |
| page-23 | Signing out during an upload forgot the token, even if the editor then stayed. | The page asks first. | `whoever_chooses_to_stay_with_their_uploads_stays_signed_in` |
| page-24 | A row had the current bytes, and rows of one minute and size looked alike. | Such rows are left out. The others have seconds, and the beginning of a hash. | `earlier_versions_can_be_told_apart_and_none_has_the_current_bytes` |
| | A conflicting file that was added twice was both saved and not saved. | A file that is added again takes the place of its earlier failure. It is the same if its path, size and date are. | `a_file_that_is_added_twice_is_listed_once` |
| | "Failed to fetch", and "No files here." for a search. | They say what has happened. | `a_gateway_that_is_away_is_said_to_be`, `the_same_search_finds_a_file_that_has_arrived_since` |
| | A dead link showed XML. | A browser's tab gets a sentence. Every other client still gets S3's error. | `whoever_opens_a_dead_link_is_told_so_in_words` |
| | A changed file's old try stayed among the unfinished uploads. | See below. | `a_file_that_has_changed_since_its_upload_stopped_is_not_mixed_with_its_old_parts` |

**Whose tries are discarded.** To abort every upload of the key would be simplest, but one may be a colleague's, of a terabyte. So the browser notes those that it begins, under a hash of the name, and discards only those, once the file is saved. A lock keeps it from discarding one that another of its tabs is sending.

**Cost.** The page can't bring back a version that differs from the current one only in its metadata. `shardtide undelete` and S3 can.

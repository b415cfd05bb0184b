# A removed package has a bare error page

Found by an independent model-run check of the dashboard in a browser.
The page had no link to its history, and named the channel "Stable".

**Cause.** It was a plain error, whose first letter the style sheet capitalizes.

**Fix.** It links to the history if there is one, and no message starts with a channel's name.

**Test.** `page_of_a_removed_package_links_to_its_history` in crates/hearth/tests/client/dashboard_accuracy.rs.

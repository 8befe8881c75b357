//! An undelete that the ledger has made, and no node has stored.

use super::*;

/// The gateway's own flag is tested by the script of audit-3.
#[test]
fn the_list_of_deleted_files_does_not_pass_for_final_while_edits_are_unsaved() {
    let cluster = Cluster::up(SMALL);
    boto3(&cluster, "s3.create_bucket(Bucket='reels')");
    let browser = page(&cluster, "editor");
    browser.run(
        "const realFetch = window.fetch;
        window.fetch = async (...request) => {
            const answer = await realFetch(...request);
            if (!answer.ok || !answer.url.includes('/hidden?')) return answer;
            return Response.json({ ...await answer.json(), is_unconfirmed: true }, answer);
        }",
    );
    browser.click("#deleted");
    browser.sees("#shown", "not saved yet");
}

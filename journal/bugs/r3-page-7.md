# r3-page-7: the editors' page has unclear refusals, a narrow breadcrumb and double downloads

Promise. **Open.** An independent test found it in 0.3.0. It is also known as r3-page-8.

**How it shows.** An `upload` token that meets an existing name is told of "the role add", and offered a Try again that can't succeed. A token for one folder is offered the bucket's link, Add files and Make a bucket, which are then refused. A person who is banned or timed out is told that the token is wrong. In an outage editors see nodes' addresses.
With all the buttons shown, the breadcrumb is 99 px wide in any window. A double click on Download as ZIP starts two downloads.

**Cause.** Not traced.

**A fix, untried.** Offer only what the rights allow, and word each refusal for an editor.

**Test.** None. It was seen by hand, in Chromium.

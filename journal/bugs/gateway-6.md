# gateway-6: `get -o /dev/stdout` gave wrong bytes, and could destroy files

**Seen.** A pipe got the blob and then the report. With `>> file` what the file held was gone. Two `get`s into one redirection replaced /dev/stdout itself, as root.

**Cause.** The report went to standard output too. The verified file was renamed over whatever the path resolved to, or over the link if it resolved to nothing.

**Fix.** A path that leads to standard output, or `-`, gets the verified bytes through that descriptor, and no report. A path that names another descriptor,
such as `/dev/fd/3`, is appended to. A link that leads nowhere is refused.

**Test.** `get_adds_exactly_the_blob_to_a_stream_and_replaces_no_link`.

**Cost.** `-o -` no longer makes a file called `-`.

**An independent check** read the cases of a closed pipe, a link to the output's own file and a device, and found nothing. The offset of a descriptor other than
standard output doesn't move, so open it with `>>` if more is to follow the blob.

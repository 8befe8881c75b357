# atime: reading during a fault had ext4 destroy other files

**Found by** running [slivers-2](slivers-2.md)'s script with `e2fsck` and a new mount at its end.

**Seen.** The device gave zeros for five seconds, and the nodes doubted nothing. But 471 of 6,000 files had lost their inodes, and 28 blobs of 40 were degraded. It showed only at the next mount.

**Cause.** To note the time of a read, ext4 reads the inode's block without checking it, changes that inode, and writes the block back. With zeros for the rest, up to 15 other files are gone.

**Fix.** The store opens its files with `O_NOATIME`, if it owns them. The same run then lost 15 inodes.

**Test.** `a_read_leaves_the_files_inode_alone`. On a file system that is mounted `noatime` it can't fail.

**Left.** A write does the same to its file's neighbours, if their block has left the cache. That is the file system changing stored bytes, and no program that writes can prevent it. What is lost so is healed like any other loss.

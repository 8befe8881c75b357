// A FUSE view of a folder, with disk faults that are switched by files in a control folder:
//   slow   reads go at the bytes a second that this file says
//   eio    every read fails
//   zeros  every read gives zeros
//   sync   a sync takes so many seconds
//   hang   syncs don't return
//   dead   every read, write and sync fails
//   bad    reads that touch "NAME OFFSET", a sector of 4 KiB, fail
//   lie    "HOW FROM TO PATTERN": reads of files that match give zeros, garbage or eio between those offsets
// usage: faultfs BACKING CONTROL MOUNTPOINT
#define FUSE_USE_VERSION 31
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <fuse.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/statvfs.h>
#include <unistd.h>

static int root, control;
#define AT(path) root, ((path)[1] ? (path) + 1 : ".")
#define CHECK(call) ((call) < 0 ? -errno : 0)

static int is_on(const char *name) { return faccessat(control, name, F_OK, 0) == 0; }
static int setting(const char *name, char *text, size_t size) {
    int fd = openat(control, name, O_RDONLY);
    if (fd < 0) return 0;
    ssize_t len = read(fd, text, size - 1);
    close(fd);
    text[len > 0 ? len : 0] = 0;
    return len > 0;
}
static void *init(struct fuse_conn_info *conn, struct fuse_config *config) {
    config->use_ino = config->direct_io = config->hard_remove = 1;
    config->entry_timeout = config->attr_timeout = config->negative_timeout = 0;
    return NULL;
}
static int get_attr(const char *path, struct stat *st, struct fuse_file_info *fi) {
    return CHECK(fi ? fstat(fi->fh, st) : fstatat(AT(path), st, 0));
}
static int read_dir(const char *path, void *buf, fuse_fill_dir_t fill, off_t at, struct fuse_file_info *fi, enum fuse_readdir_flags flags) {
    DIR *dir = fdopendir(openat(AT(path), O_RDONLY | O_DIRECTORY));
    if (!dir) return -errno;
    for (struct dirent *it; (it = readdir(dir));) fill(buf, it->d_name, NULL, 0, 0);
    return closedir(dir);
}
static int create_file(const char *path, mode_t mode, struct fuse_file_info *fi) {
    int fd = openat(AT(path), fi->flags & ~O_DIRECT, mode);
    fi->fh = fd;
    return CHECK(fd);
}
static int open_file(const char *path, struct fuse_file_info *fi) { return create_file(path, 0, fi); }
static int read_file(const char *path, char *buf, size_t len, off_t at, struct fuse_file_info *fi) {
    char text[300], name[256];
    long long bad;
    if (is_on("eio") || is_on("dead")) return -EIO;
    if (path && setting("bad", text, sizeof text) && sscanf(text, "%255s %lld", name, &bad) == 2 &&
        !strcmp(path + 1, name) && at < bad + 4096 && at + (off_t)len > bad)
        return -EIO;
    if (setting("slow", text, sizeof text)) usleep(len * 1e6 / atof(text));
    ssize_t got = pread(fi->fh, buf, len, at);
    char how[16];
    long long from, to;
    if (got > 0 && path && setting("lie", text, sizeof text) && sscanf(text, "%15s %lld %lld %255s", how, &from, &to, name) == 4 &&
        !fnmatch(name, path + 1, FNM_EXTMATCH)) {
        if (from < at) from = at;
        if (to > at + got) to = at + got;
        if (from < to && *how == 'e') return -EIO;
        if (from < to) memset(buf + (from - at), *how == 'z' ? 0 : 0x5a, to - from);
    }
    if (got > 0 && is_on("zeros")) memset(buf, 0, got);
    return got < 0 ? -errno : got;
}
static int write_file(const char *path, const char *buf, size_t len, off_t at, struct fuse_file_info *fi) {
    if (is_on("dead")) return -EIO;
    ssize_t put = pwrite(fi->fh, buf, len, at);
    return put < 0 ? -errno : put;
}
static int sync_file(const char *path, int data, struct fuse_file_info *fi) {
    char text[32];
    if (setting("sync", text, sizeof text)) usleep(atof(text) * 1e6);
    while (is_on("hang")) usleep(50000);
    return is_on("dead") ? -EIO : 0;
}
static int release(const char *path, struct fuse_file_info *fi) { return close(fi->fh); }
static int cut(const char *path, off_t size, struct fuse_file_info *fi) {
    int fd = fi ? fi->fh : openat(AT(path), O_WRONLY), result = CHECK(ftruncate(fd, size));
    if (!fi) close(fd);
    return result;
}
static int remove_file(const char *path) { return CHECK(unlinkat(AT(path), 0)); }
static int move(const char *from, const char *to, unsigned flags) { return CHECK(renameat(AT(from), AT(to))); }
static int stat_fs(const char *path, struct statvfs *st) { return CHECK(fstatvfs(root, st)); }
static int allocate(const char *path, int mode, off_t at, off_t len, struct fuse_file_info *fi) {
    return CHECK(fallocate(fi->fh, mode, at, len));
}
static off_t seek(const char *path, off_t at, int whence, struct fuse_file_info *fi) {
    off_t found = lseek(fi->fh, at, whence);
    return found < 0 ? -errno : found;
}

int main(int argc, char **argv) {
    static const struct fuse_operations operations = {
        .init = init, .getattr = get_attr, .readdir = read_dir, .create = create_file, .open = open_file,
        .read = read_file, .write = write_file, .fsync = sync_file, .release = release, .truncate = cut,
        .unlink = remove_file, .rename = move, .statfs = stat_fs, .fallocate = allocate, .lseek = seek};
    root = open(argv[1], O_RDONLY), control = open(argv[2], O_RDONLY);
    char *args[] = {argv[0], "-f", argv[3]};
    return fuse_main(3, args, &operations, NULL);
}

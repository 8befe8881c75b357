// What a node would save by sending slivers with sendfile, outside TLS: journal/hashing-once.md. It applies to no commit.
//   cc -O2 sendfile.c -o sendfile -lcrypto && ./sendfile FILE BYTES_A_REPLY copy|sendfile|ahead warm|cold
// `copy` reads, encrypts and writes, as a node does, but takes no CRC. `ahead` has the bytes read in before sendfile.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/tcp.h>
#include <openssl/evp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/sendfile.h>
#include <time.h>
#include <unistd.h>

static unsigned char plain[4 << 20], sealed[256 << 10], key[16], nonce[12];

static double now(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

int main(int count, char **args) {
    int file = open(args[1], O_RDONLY), listener = socket(AF_INET, SOCK_STREAM, 0), on = 1;
    long len = atol(args[2]), replies = lseek(file, 0, SEEK_END) / len;
    struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
    socklen_t size = sizeof address;
    if (bind(listener, (void *)&address, size) || listen(listener, 1) || getsockname(listener, (void *)&address, &size)) return 1;
    if (!fork()) {
        for (int from = accept(listener, 0, 0); read(from, sealed, sizeof sealed) > 0;) {}
        return 0;
    }
    int to = socket(AF_INET, SOCK_STREAM, 0);
    if (connect(to, (void *)&address, size) || setsockopt(to, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on)) return 1;
    if (!strcmp(args[4], "cold")) posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
    else while (pread(file, plain, sizeof plain, (on++ - 1L) * sizeof plain) > 0) {}
    posix_fadvise(file, 0, 0, POSIX_FADV_RANDOM);
    EVP_CIPHER_CTX *cipher = EVP_CIPHER_CTX_new();
    EVP_EncryptInit(cipher, EVP_aes_128_gcm(), key, nonce);

    double began = now(CLOCK_MONOTONIC), spent = now(CLOCK_PROCESS_CPUTIME_ID);
    for (long nth = 0; nth < replies; nth++) {
        off_t at = nth * 7919 % replies * len, end = at + len;
        if (!strcmp(args[3], "copy")) {
            if (pread(file, plain, len, at) != len) return 1;
            for (long done = 0; done < len; done += sizeof sealed) {
                int step = len - done < (long)sizeof sealed ? len - done : (long)sizeof sealed;
                EVP_EncryptUpdate(cipher, sealed, &step, plain + done, step);
                if (write(to, sealed, step) != step) return 1;
            }
            continue;
        }
        if (!strcmp(args[3], "ahead")) readahead(file, at, len);
        // The head, which stays in TLS.
        if (send(to, sealed, 64, MSG_MORE) != 64) return 1;
        while (at < end) if (sendfile(to, file, &at, end - at) <= 0) return 1;
    }
    spent = now(CLOCK_PROCESS_CPUTIME_ID) - spent;
    printf("%s %s %s: %.0f MB/s, %.2f CPU s a GB, %.0f us a reply\n", args[2], args[3], args[4],
           replies * len / 1e6 / (now(CLOCK_MONOTONIC) - began), spent * 1e9 / (replies * len), spent * 1e6 / replies);
}

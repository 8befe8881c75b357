// The least that a call can cost: many servers, each woken from cold, with TLS's record layer and nothing else.
// cc -O2 floor.c -lcrypto -lpthread -o floor; floor SERVERS DIR
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <netinet/tcp.h>
#include <openssl/evp.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { MEMORY, READ, WRITE, WRITE_AND_BACK, WRITER_ANSWERS };
struct head { int kind, in, out; };
static const struct { const char *name; struct head head; } CASES[] = {
    {"from memory", {MEMORY, 100, 100}},
    {"read of 20 KB", {READ, 100, 20000}},
    {"write of 2 KB, one thread", {WRITE, 2000, 100}},
    {"write of 2 KB, to a writer and back", {WRITE_AND_BACK, 2000, 100}},
    {"write of 2 KB, the writer answers", {WRITER_ANSWERS, 2000, 100}},
    {"write of 26 KB, one thread", {WRITE, 26000, 100}},
    {"write of 26 KB, to a writer and back", {WRITE_AND_BACK, 26000, 100}},
    {"write of 26 KB, the writer answers", {WRITER_ANSWERS, 26000, 100}},
};
static unsigned char buffer[1 << 16];
static EVP_CIPHER_CTX *cipher;
static int peer, file, done;
static off_t end;
static struct head call;
static atomic_int queued;

static void crypt_records(int len) {
    unsigned char nonce[12] = {0}, tag[16];
    for (int at = 0, n; at < len; at += 16384) {
        EVP_EncryptInit_ex(cipher, 0, 0, 0, nonce);
        EVP_EncryptUpdate(cipher, buffer + at, &n, buffer + at, len - at < 16384 ? len - at : 16384);
        EVP_EncryptFinal_ex(cipher, tag, &n);
        EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_GCM_GET_TAG, 16, tag);
    }
}
static void answer(void) { crypt_records(call.out); write(peer, buffer, call.out); }
static void commit(void) {
    int len = (call.in + 4095) / 4096 * 4096;
    pwrite(file, buffer, len, end); fdatasync(file); end += len;
}
static void *writer(void *unused) {
    for (;;) {
        while (!atomic_exchange(&queued, 0)) syscall(SYS_futex, &queued, FUTEX_WAIT_PRIVATE, 0, 0, 0, 0);
        commit();
        if (call.kind == WRITER_ANSWERS) answer(); else eventfd_write(done, 1);
    }
}
static void watch(int poll, int fd) { epoll_ctl(poll, EPOLL_CTL_ADD, fd, &(struct epoll_event){EPOLLIN | EPOLLET, {.fd = fd}}); }
static void serve(const char *dir) {
    pthread_t thread; struct epoll_event event; int poll = epoll_create1(0), got = 0;
    file = open(dir, O_TMPFILE | O_RDWR, 0600); done = eventfd(0, 0);
    end = pwrite(file, buffer, sizeof buffer, 0);
    pthread_create(&thread, 0, writer, 0); watch(poll, peer); watch(poll, done);
    while (epoll_wait(poll, &event, 1, -1) > 0) {
        if (event.data.fd == done) { answer(); continue; }
        int n = recv(peer, buffer + got, sizeof buffer - got, MSG_DONTWAIT);
        if (n == 0) break;
        if (n < 0) continue;
        memcpy(&call, buffer, sizeof call);
        if ((got += n) < call.in) continue;
        got = 0; crypt_records(call.in);
        if (call.kind == READ) pread(file, buffer, call.out, 0);
        if (call.kind == WRITE) commit();
        if (call.kind <= WRITE) answer();
        else { queued = 1; syscall(SYS_futex, &queued, FUTEX_WAKE_PRIVATE, 1, 0, 0, 0); }
    }
    _exit(0);
}
static double micros(pid_t pid) {
    clockid_t clock; struct timespec t; clock_getcpuclockid(pid, &clock); clock_gettime(clock, &t);
    return t.tv_sec * 1e6 + t.tv_nsec / 1e3;
}
int main(int argc, char **argv) {
    int servers = atoi(argv[1]), rounds = 16, one = 1, sockets[servers], listener = socket(AF_INET, SOCK_STREAM, 0);
    pid_t pids[servers]; struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}}; socklen_t len = sizeof address;
    bind(listener, (void *)&address, len); listen(listener, 4096); getsockname(listener, (void *)&address, &len);
    cipher = EVP_CIPHER_CTX_new(); EVP_EncryptInit_ex(cipher, EVP_aes_128_gcm(), 0, buffer, buffer);
    for (int i = 0; i < servers; i++) {
        sockets[i] = socket(AF_INET, SOCK_STREAM, 0); connect(sockets[i], (void *)&address, len); peer = accept(listener, 0, 0);
        setsockopt(peer, IPPROTO_TCP, TCP_NODELAY, &one, 4); setsockopt(sockets[i], IPPROTO_TCP, TCP_NODELAY, &one, 4);
        if (!(pids[i] = fork())) { for (int j = 0; j <= i; j++) close(sockets[j]); serve(argv[2]); }
        close(peer);
    }
    for (int c = 0; c < sizeof CASES / sizeof *CASES; c++) {
        struct head head = CASES[c].head; double theirs = 0, ours = 0;
        for (int round = -2; round < rounds; round++) {
            if (!round) { for (int i = 0; i < servers; i++) theirs -= micros(pids[i]); ours = -micros(0); }
            for (int i = 0; i < servers; i++) { crypt_records(head.in); memcpy(buffer, &head, sizeof head); write(sockets[i], buffer, head.in); }
            for (int i = 0; i < servers; i++) { recv(sockets[i], buffer, head.out, MSG_WAITALL); crypt_records(head.out); }
            usleep(250000);
        }
        ours += micros(0);
        for (int i = 0; i < servers; i++) theirs += micros(pids[i]);
        printf("%-40s server %5.1f µs, caller %5.1f\n", CASES[c].name, theirs / servers / rounds, ours / servers / rounds);
    }
    for (int i = 0; i < servers; i++) close(sockets[i]);
    while (wait(0) > 0) {}
}

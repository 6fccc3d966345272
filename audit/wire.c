// The audit's own network: wire NODES SUBNET CONTROL_FILE
//
// Node i listens on 127.SUBNET.0.(i+1):7001, and the roster says port 7000, which is here. A packet
// waits at its sender's cap, may be lost, travels, may wait on a shared path, and waits at its receiver's
// cap. The driver sets the links and caps and reads the counters through the control file, which both map.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <netinet/udp.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { MAX_NODES = 32, IP_HEADERS = 28, PATHS = 2, MILLION = 1000000, RUN = 40 };

typedef struct {
    int64_t loss_ppm, delay_us, forge_ppm, path;  // Set by the driver. Shared paths count from 1.
    int64_t sent, lost, received;                 // IP bytes.
} Link;
typedef struct {
    _Atomic int64_t mbit, depth_us, is_policer;  // Set by the driver.
    _Atomic int64_t offered, dropped, idle_at;
} Cap;
typedef struct Packet { struct Packet *next; int64_t due; int from, len; char bytes[]; } Packet;
typedef struct { Packet *head, *tail; } Queue;

static struct {
    volatile Link links[MAX_NODES][MAX_NODES];
    Cap up[MAX_NODES], down[MAX_NODES], paths[PATHS];
} *net;
static int nodes, subnet, sockets[MAX_NODES];

static int64_t now_ns(void) {
    struct timespec t;
    clock_gettime(CLOCK_MONOTONIC, &t);
    return t.tv_sec * 1000000000LL + t.tv_nsec;
}

static struct sockaddr_in address(int node, int port) {
    return (struct sockaddr_in){AF_INET, htons(port), {htonl(127u << 24 | subnet << 16 | (node + 1))}, {0}};
}

// When a packet that reaches a cap at `at` has passed it, or 0 if it is dropped.
// A policer drops what a queue of its depth would, and delays nothing.
static int64_t pass(Cap *cap, int64_t at, int len) {
    int64_t old = cap->idle_at, done;
    cap->offered += len + IP_HEADERS;
    do {
        if (old - at > cap->depth_us * 1000) {
            cap->dropped += len + IP_HEADERS;
            return 0;
        }
        done = (old > at ? old : at) + (len + IP_HEADERS) * 8000LL / cap->mbit;
    } while (!atomic_compare_exchange_weak(&cap->idle_at, &old, done));
    return cap->is_policer ? at : done;
}

static void push(Queue *queue, Packet *packet) {
    packet->next = NULL;
    *(queue->head ? &queue->tail->next : &queue->head) = packet;
    queue->tail = packet;
}

static Packet *pop(Queue *queue) {
    Packet *packet = queue->head;
    queue->head = packet->next;
    return packet;
}

static Packet *packet(int from, const char *bytes, int len, int64_t due) {
    Packet *made = malloc(sizeof *made + len);
    *made = (Packet){NULL, due, from, len};
    memcpy(made->bytes, bytes, len);
    return made;
}

// Takes in one run of datagrams. `flying` has a queue for each sender, one for replays, and one for what has passed a shared path.
static int take_in(int fd, int me, Queue *flying, unsigned short *dice) {
    char run[1 << 16], extra[64];
    struct sockaddr_in source;
    struct msghdr message = {&source, sizeof source, &(struct iovec){run, sizeof run}, 1, extra, sizeof extra, 0};
    int total = recvmsg(fd, &message, MSG_DONTWAIT), from = (ntohl(source.sin_addr.s_addr) & 255) - 1;
    if (total <= 0 || from < 0 || from >= nodes) return 0;
    int stride = message.msg_controllen ? *(int *)CMSG_DATA(CMSG_FIRSTHDR(&message)) : total;
    volatile Link *link = &net->links[from][me];
    int64_t now = now_ns();
    for (int at = 0; at < total; at += stride) {
        int len = total - at < stride ? total - at : stride;
        int64_t left = pass(&net->up[from], now, len), due = left + link->delay_us * 1000;
        if (!left) continue;
        link->sent += len + IP_HEADERS;
        if (nrand48(dice) % MILLION < link->loss_ppm) {
            link->lost += len + IP_HEADERS;
            continue;
        }
        if (nrand48(dice) % MILLION < link->forge_ppm) {
            // An altered copy gets there first, and a true one is replayed 3 s later.
            Packet *forged = packet(from, run + at, len, due);
            forged->bytes[nrand48(dice) % len] ^= 1 << nrand48(dice) % 8;
            push(&flying[from], forged);
            push(&flying[nodes], packet(from, run + at, len, now + 3000000000LL));
        }
        push(&flying[from], packet(from, run + at, len, due));
    }
    return 1;
}

// Hands over what has passed the downlink, from each sender's address, packets of one size in one call.
static void hand_over(int me, Queue *ready, int64_t now) {
    struct sockaddr_in to = address(me, 7001);
    Queue arrived[MAX_NODES] = {0};
    while (ready->head && ready->head->due <= now) {
        Packet *next = pop(ready);
        push(&arrived[next->from], next);
    }
    for (int from = 0; from < nodes; from++) {
        for (Queue *queue = &arrived[from]; queue->head;) {
            char run[1 << 16];
            int size = queue->head->len, total = 0;
            do {
                Packet *next = pop(queue);
                memcpy(run + total, next->bytes, size);
                total += size;
                net->links[from][me].received += size + IP_HEADERS;
                free(next);
            } while (size <= 1500 && total < RUN * size && queue->head && queue->head->len == size);
            struct { struct cmsghdr head; uint16_t size; } segment = {{CMSG_LEN(2), SOL_UDP, UDP_SEGMENT}, size};
            sendmsg(sockets[from], &(struct msghdr){&to, sizeof to, &(struct iovec){run, total}, 1, &segment, sizeof segment, 0}, 0);
        }
    }
}

static int open_socket(int node) {
    int fd = socket(AF_INET, SOCK_DGRAM, 0);
    struct sockaddr_in here = address(node, 7000);
    if (bind(fd, (void *)&here, sizeof here)) perror("wire"), exit(2);
    setsockopt(fd, SOL_UDP, UDP_GRO, &(int){1}, sizeof(int));
    setsockopt(fd, SOL_SOCKET, SO_RCVBUF, &(int){4 << 20}, sizeof(int));
    return fd;
}

static void *serve(void *argument) {
    int me = (intptr_t)argument, fd = sockets[me];
    Queue flying[MAX_NODES + 2] = {0}, ready = {0};
    unsigned short dice[3] = {me, subnet, getpid()};
    for (;;) {
        for (int reads = 0; reads < 256 && take_in(fd, me, flying, dice); reads++) {}
        int64_t now = now_ns();
        for (;;) {
            Queue *first = NULL;
            for (Queue *q = flying; q <= flying + nodes + 1; q++)
                if (q->head && q->head->due <= now && (!first || q->head->due < first->head->due)) first = q;
            if (!first) break;
            Packet *next = pop(first);
            int path = first < flying + nodes ? net->links[next->from][me].path : 0;
            next->due = pass(path ? &net->paths[path - 1] : &net->down[me], next->due, next->len);
            if (next->due) push(path ? &flying[nodes + 1] : &ready, next); else free(next);
        }
        hand_over(me, &ready, now);
        usleep(400);
    }
    return NULL;
}

int main(int argc, char **argv) {
    if (argc != 4) return 2;
    nodes = atoi(argv[1]), subnet = atoi(argv[2]);
    net = mmap(NULL, sizeof *net, PROT_READ | PROT_WRITE, MAP_SHARED, open(argv[3], O_RDWR), 0);
    if (nodes > MAX_NODES || net == MAP_FAILED) return 2;
    for (int node = 0; node < nodes; node++) sockets[node] = open_socket(node);
    for (intptr_t node = 0; node < nodes; node++) pthread_create(&(pthread_t){0}, NULL, serve, (void *)node);
    pause();
}

/* Preloaded into a node, this sends what it dials at 127.0.0.H to 127.1.CALLER_NUMBER.H, where its own proxy listens. The object store, at 127.2.0.1, has none. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int connect(int socket, const struct sockaddr *address, socklen_t length) {
    if (address->sa_family != AF_INET) return syscall(SYS_connect, socket, address, length);
    struct sockaddr_in proxy = *(const struct sockaddr_in *)address;
    if (ntohl(proxy.sin_addr.s_addr) == 0x7f020001) return syscall(SYS_connect, socket, address, length);
    proxy.sin_addr.s_addr = htonl(0x7f010000 | atoi(getenv("CALLER_NUMBER")) << 8 | (ntohl(proxy.sin_addr.s_addr) & 0xff));
    return syscall(SYS_connect, socket, &proxy, sizeof proxy);
}

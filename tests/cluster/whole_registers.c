/* Preloaded into user-mode Linux, so that it runs on processors with AMX.
 *
 * It restores a process's vector registers from a buffer of a fixed size, but the host takes only
 * the whole set, which is larger there. This fills in the rest with its current values.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <elf.h>
#include <linux/ptrace.h>
#include <string.h>
#include <sys/uio.h>

static long (*original)(int, int, void *, void *);

__attribute__((constructor)) static void find(void) { original = dlsym(RTLD_NEXT, "ptrace"); }

long ptrace(int request, int process, void *set, void *data) {
    static char registers[1 << 16];
    struct iovec whole = {registers, sizeof registers}, *given = data;
    if (request != PTRACE_SETREGSET || (long)set != NT_X86_XSTATE)
        return original(request, process, set, data);
    if (original(PTRACE_GETREGSET, process, set, &whole)) return -1;
    memcpy(registers, given->iov_base, given->iov_len);
    return original(request, process, set, &whole);
}

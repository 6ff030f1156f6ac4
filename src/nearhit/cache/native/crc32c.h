/* CRC-32C, as in iSCSI and ext4, for pieces that are checked in the middle of a native loop. */
#include "native.h"

/* Takes in eight bytes, the lowest first. */
INLINE uint64_t crc32c(uint64_t crc, uint64_t bytes) {
#if defined(__x86_64__)
    __asm__("crc32q %1, %0" : "+r"(crc) : "rm"(bytes));
#elif defined(__aarch64__)
    __asm__(".arch_extension crc\n\tcrc32cx %w0, %w0, %x1" : "+r"(crc) : "r"(bytes));
#else
    crc ^= bytes;
    for (int bit = 0; bit < 64; bit++) crc = crc >> 1 ^ (crc & 1 ? 0x82F63B78u : 0);
#endif
    return crc;
}

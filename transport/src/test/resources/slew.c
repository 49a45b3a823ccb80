// Loaded with LD_PRELOAD. Runs CLOCK_MONOTONIC fast, as a time daemon does while it mends an offset, but twice as fast.
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static const long NS_PER_S = 1000000000;
static struct timespec start;

__attribute__((constructor)) static void begin(void) {
    syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &start);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    int status = (int) syscall(SYS_clock_gettime, clock, now);
    if (status == 0 && clock == CLOCK_MONOTONIC) {
        long ns = 2 * (now->tv_sec * NS_PER_S + now->tv_nsec) - (start.tv_sec * NS_PER_S + start.tv_nsec);
        now->tv_sec = ns / NS_PER_S;
        now->tv_nsec = ns % NS_PER_S;
    }
    return status;
}

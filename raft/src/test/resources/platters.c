// Preloaded into a process, this keeps in the folder $PLATTERS just what the process has synced. See Platters.java.
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <unistd.h>

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

static void name(char *path, const char *kind, ino_t inode) {
  snprintf(path, PATH_MAX, "%s/%s-%lu", getenv("PLATTERS"), kind, (unsigned long)inode);
}

// A link keeps a deleted file's inode from being given to another. Returns 0 for a file that has gone.
static int pin(int folder, const char *file, ino_t inode) {
  char path[PATH_MAX];
  struct stat pinned;
  name(path, "pin", inode);
  if (linkat(folder, file, AT_FDCWD, path, AT_SYMLINK_FOLLOW) == 0 && stat(path, &pinned) == 0 && pinned.st_ino != inode) {
    unlink(path);
  }
  return access(path, F_OK) == 0;
}

// A file may be renamed during the walk, which then starts again.
static int list(const char *source, int to) {
  DIR *folder = opendir(source);
  int whole = 1;
  if (!folder || ftruncate(to, 0) || lseek(to, 0, SEEK_SET)) abort();
  for (struct dirent *entry; whole && (entry = readdir(folder));) {
    struct stat file;
    if (entry->d_name[0] == '.') continue;
    whole = fstatat(dirfd(folder), entry->d_name, &file, 0) == 0 &&
            (S_ISDIR(file.st_mode) || pin(dirfd(folder), entry->d_name, file.st_ino));
    if (whole) dprintf(to, "%s %lu %s\n", S_ISDIR(file.st_mode) ? "folder" : "file", (unsigned long)file.st_ino, entry->d_name);
  }
  closedir(folder);
  return whole;
}

int fsync(int fd) {
  char source[PATH_MAX], draft[PATH_MAX], path[PATH_MAX];
  struct stat synced;
  if (fstat(fd, &synced)) return -1;
  snprintf(source, PATH_MAX, "/proc/self/fd/%d", fd);
  pthread_mutex_lock(&lock);
  name(draft, "draft", getpid());
  int to = open(draft, O_WRONLY | O_CREAT | O_TRUNC, 0600);
  if (S_ISDIR(synced.st_mode)) {
    while (!list(source, to)) {}
  } else {
    int from = open(source, O_RDONLY);
    pin(AT_FDCWD, source, synced.st_ino);
    for (ssize_t sent; (sent = sendfile(to, from, NULL, 1 << 30));) {
      if (sent < 0) abort();
    }
    close(from);
  }
  name(path, S_ISDIR(synced.st_mode) ? "folder" : "file", synced.st_ino);
  if (close(to) || rename(draft, path)) abort();
  pthread_mutex_unlock(&lock);
  return 0;
}

int fdatasync(int fd) { return fsync(fd); }

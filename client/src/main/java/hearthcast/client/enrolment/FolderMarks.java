package hearthcast.client.enrolment;

import hearthcast.common.process.FolderLock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * What a file system knows of a data folder and no copying program can set. The machine's id, the device's number and the
 * path are left out, since a container or a remount changes them. journal/copied-folders.md has the cases.
 *
 * @param bornNs when the folder was made, or 0 if the file system does not say
 * @param lockChangedNs when its lock file, which is never written, was made or given another owner or mode
 */
public record FolderMarks(long inode, long bornNs, long lockChangedNs) {
    /** FAT keeps local time, so a remount may shift every time by so many quarters of an hour. */
    private static final long TIME_ZONE_NS = TimeUnit.MINUTES.toNanos(15);

    // It also rounds down, to the first of these or at worst the second, but may show a finer time until it is
    // remounted.
    private static final long FINEST_FAT_NS = TimeUnit.MILLISECONDS.toNanos(10);
    private static final long COARSEST_FAT_NS = TimeUnit.SECONDS.toNanos(2);

    /** Call while holding the folder's lock. */
    public static FolderMarks of(Path folder) throws IOException {
        return of(folder, folder);
    }

    /** With the inode and the birth of a file in the folder. */
    static FolderMarks of(Path file, Path folder) throws IOException {
        Map<String, Object> own = Files.readAttributes(file, "unix:ino,creationTime,lastModifiedTime");
        // Java gives the last change where there is no time of birth.
        long bornNs = ns(own, "creationTime") == ns(own, "lastModifiedTime") ? 0 : ns(own, "creationTime");
        Map<String, Object> lock = Files.readAttributes(folder.resolve(FolderLock.FILE), "unix:ctime");
        return new FolderMarks((long) own.getOrDefault("ino", 0L), bornNs, ns(lock, "ctime"));
    }

    /**
     * Without times of birth, a copy changes both other marks. A remount may change the one, and chown the other. The root of
     * exFAT is born anew at each mount, but keeps both.
     */
    public boolean areOfSameFolder(FolderMarks later) {
        return bornNs != 0 && later.bornNs != 0
                ? isSameTime(bornNs, later.bornNs) || (inode == later.inode && haveSameLock(later))
                : inode == later.inode || haveSameLock(later);
    }

    boolean haveSameLock(FolderMarks later) {
        return isSameTime(lockChangedNs, later.lockChangedNs);
    }

    private static boolean isSameTime(long ns, long laterNs) {
        return laterNs % FINEST_FAT_NS == 0
                ? Math.floorMod(ns - laterNs, TIME_ZONE_NS) < COARSEST_FAT_NS
                : ns == laterNs;
    }

    private static long ns(Map<String, Object> attributes, String name) {
        return attributes.get(name) instanceof FileTime time ? time.to(TimeUnit.NANOSECONDS) : 0;
    }
}

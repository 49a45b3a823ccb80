package hearthcast.client.directory;

import java.util.Collections;
import java.util.Set;
import java.util.TreeSet;

/**
 * A restore of control. It cannot wait for every server, and one that it did not hear may know of later changes. Versions
 * cannot tell that, since control's are higher than any from before.
 *
 * @param resumedIn the first version after it, which also names it
 * @param heard the newest version from before it that control has taken in
 * @param changed the settings that have been changed since, which no server from before overrules
 */
public record Gap(long resumedIn, long heard, Set<String> changed) {
    public Gap {
        changed = Collections.unmodifiableSet(new TreeSet<>(changed));
    }
}

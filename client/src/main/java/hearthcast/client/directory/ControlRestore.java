package hearthcast.client.directory;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Collections;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * A restore of control. It cannot wait for every server, and one that it did not hear may know of later changes. Versions
 * cannot tell that, since control's are higher than any from before.
 *
 * @param resumedIn the first version after it, which also names it
 * @param heard the newest version from before it that control has taken in
 * @param changed the settings that 0.6.0 or earlier has changed since, which have no {@link DirectoryStamps}
 * @param firstTitle where titles' ids went on, or 0 if that was not recorded
 * @param firstSerial the same for homes
 * @param blind whether too few servers had kept a directory to tell which titles' ids were taken
 * @param lowestCap if the operator stated a cap to resume, and has set none since: the lowest of that and those of late servers
 */
public record ControlRestore(
        long resumedIn,
        long heard,
        Set<String> changed,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int firstTitle,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long firstSerial,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean blind,

        @JsonInclude(JsonInclude.Include.NON_ABSENT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Optional<Long> lowestCap) {
    public ControlRestore {
        changed = Collections.unmodifiableSet(new TreeSet<>(changed));
    }

    public ControlRestore with(long newestHeard, Set<String> allChanged) {
        return new ControlRestore(resumedIn, newestHeard, allChanged, firstTitle, firstSerial, blind, lowestCap);
    }

    public ControlRestore withLowestCap(Optional<Long> bytesPerS) {
        return new ControlRestore(resumedIn, heard, changed, firstTitle, firstSerial, blind, bytesPerS);
    }
}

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
 * @param changed the settings that have been changed since, which no server from before overrules
 * @param firstTitle where titles' ids went on, or 0 if that was not recorded
 * @param firstSerial the same for homes
 * @param blind whether too few servers had kept a directory to tell which titles' ids were taken
 * @param lowestCap if the operator stated a cap to resume, and has set none since: the lowest of that and those of late servers
 */
public record Gap(
        long resumedIn,
        long heard,
        Set<String> changed,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) int firstTitle,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long firstSerial,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean blind,

        @JsonInclude(JsonInclude.Include.NON_ABSENT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        Optional<Long> lowestCap) {
    public Gap {
        changed = Collections.unmodifiableSet(new TreeSet<>(changed));
    }

    public Gap with(long newestHeard, Set<String> allChanged) {
        return new Gap(resumedIn, newestHeard, allChanged, firstTitle, firstSerial, blind, lowestCap);
    }

    public Gap withLowestCap(Optional<Long> bytesPerS) {
        return new Gap(resumedIn, heard, changed, firstTitle, firstSerial, blind, bytesPerS);
    }
}

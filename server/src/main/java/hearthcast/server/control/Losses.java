package hearthcast.server.control;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.AdmissionKeys;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * What control keeps to itself about the changes that it has lost, to a restore or to {@code recover}.
 *
 * @param recoveries the replica group's count when control last took note of it
 * @param nextTitle the first title id that the state did not know to be taken when it was set back
 * @param unheard the servers that have not followed control since, and may know of what it lost
 * @param changedIn the {@link OldNotes}, until control gives stamps
 * @param replacedTokens the hashes of the enrolment tokens that it has seen replaced, which a stale {@code join.json} may still have
 * @param keptLog whether it was last set back by {@code recover}, and not to a backup
 */
record Losses(
        long recoveries,
        int nextTitle,
        List<Server> unheard,
        Map<String, Long> changedIn,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<String> replacedTokens,

        @JsonInclude(JsonInclude.Include.NON_DEFAULT) @JsonSetter(nulls = Nulls.AS_EMPTY)
        boolean keptLog) {
    static final Losses NONE = new Losses(0, 0, List.of(), Map.of(), List.of(), false);

    Losses {
        unheard = List.copyOf(unheard);
        changedIn = unheard.isEmpty() ? Map.of() : Map.copyOf(changedIn);
    }

    Losses setBack(long count, int title, boolean keepsLog) {
        return new Losses(count, title, unheard, changedIn, replacedTokens, keepsLog);
    }

    Losses withUnheard(List<Server> servers) {
        return new Losses(recoveries, nextTitle, servers, changedIn, replacedTokens, keptLog);
    }

    Losses withNotes(Map<String, Long> notes) {
        return new Losses(recoveries, nextTitle, unheard, notes, replacedTokens, keptLog);
    }

    Losses notingToken(AdmissionKeys before, AdmissionKeys after) {
        String hash = before.enrolmentTokenHash();
        if (hash.equals(after.enrolmentTokenHash())) {
            return this;
        }
        List<String> replaced =
                Stream.concat(replacedTokens.stream(), Stream.of(hash)).toList();
        return new Losses(recoveries, nextTitle, unheard, changedIn, replaced, keptLog);
    }
}

package hearthcast.publisher.ondemand;

import hearthcast.BadInput;
import hearthcast.common.io.Sha256;
import hearthcast.origin.source.HttpSource.Refused;
import hearthcast.origin.source.Urls;
import hearthcast.publisher.read.Input.Flag;
import hearthcast.publisher.read.PackageFiles;
import hearthcast.publisher.read.Presentation;
import hearthcast.publisher.read.Reference;
import hearthcast.publisher.read.Reference.Kind;
import hearthcast.publisher.read.Rendition.Segment;
import hearthcast.publisher.read.SteadyReading;
import java.net.URI;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Holds a package's manifests to what they said at first of its segments and its encryption. Its segments may have been replaced
 * before they were first seen, so only its manifests show that the two no longer go together. URLs may differ, as tokens do.
 */
final class SecondReading {
    private static final Pattern PARAMETER = Pattern.compile("(?:default_KID=\"|\\bIV=|\\bKEYID=)[^\",\\s]+");
    private static final Pattern ENCODING =
            Pattern.compile("\\b(?:CODECS|codecs|width|height)=\"[^\"]*|\\bRESOLUTION=\\w+");
    private static final Pattern LINK = Pattern.compile("#EXT-X-KEY:.*URI=\"([A-Za-z]+:[^\"]*)");
    private static final int KEY_BYTES = 16;

    private SecondReading() {}

    /** Reads them again, and throws {@link BadInput} unless they still say the same. For when all segments have been read. */
    static void check(PackageFiles source, List<Presentation> read) {
        // A window that still slides loses keys as it goes.
        List<Presentation> first = read.stream().filter(Presentation::isEnded).toList();
        if (first.isEmpty() || source.has(Flag.SOURCE_VARIES)) {
            return;
        }
        List<Presentation> now;
        try {
            now = source.tops().stream()
                    .map(top -> Presentation.read(source, top))
                    .toList();
        } catch (BadInput e) {
            if (e.getCause() instanceof Refused refused && refused.mayHaveExpired()) {
                return; // A manifest's URL may work only once.
            }
            throw e;
        }
        if (!timelines(now).containsAll(timelines(first))
                || !found(now, ENCODING).containsAll(found(first, ENCODING))) {
            throw SteadyReading.changedOrVaries(source.tops().getFirst().path());
        }
        if (!found(now, PARAMETER).containsAll(found(first, PARAMETER))
                || !keys(source, now, first).containsAll(keys(source, first, now))) {
            throw new BadInput(source.tops().getFirst().path() + "'s keys changed while it was being published, or have"
                    + " new URLs and cannot be read; publish it again, or give --source-varies if the source only signs"
                    + " the same keys anew");
        }
    }

    /** Each rendition's durations and ranges, whatever the renditions' order. */
    private static Set<List<List<Long>>> timelines(List<Presentation> read) {
        return read.stream()
                .flatMap(one -> one.renditions().stream())
                .map(one -> one.segments().stream().map(SecondReading::outline).toList())
                .collect(Collectors.toSet());
    }

    private static List<Long> outline(Segment segment) {
        Reference file = segment.reference();
        return List.of((long) segment.durationMs(), file == null ? 0 : file.offset(), file == null ? 0 : file.length());
    }

    /** The keys that one reading names otherwise than the other: each by its hash if it can be read, or else by its URL. */
    private static Set<String> keys(PackageFiles source, List<Presentation> one, List<Presentation> other) {
        Set<String> links = found(other, LINK);
        Set<String> paths = copied(other).map(Reference::path).collect(Collectors.toSet());
        return Stream.concat(
                        found(one, LINK).stream()
                                .filter(link -> !links.contains(link))
                                .map(link -> linked(source, link)),
                        copied(one)
                                .filter(key -> !paths.contains(key.path()))
                                .map(key -> Sha256.hex(source.readKey(key))))
                .collect(Collectors.toSet());
    }

    private static String linked(PackageFiles source, String link) {
        URI url = Urls.resolve(null, link);
        if (!source.allows(url)) {
            return link;
        }
        try {
            byte[] key = source.read(Reference.whole(Kind.KEY, "", url, ""), KEY_BYTES)
                    .bytes();
            return key.length == KEY_BYTES ? Sha256.hex(key) : link;
        } catch (BadInput _) {
            return link;
        }
    }

    private static Stream<Reference> copied(List<Presentation> read) {
        return read.stream().flatMap(one -> one.others().stream()).filter(one -> one.kind() == Kind.KEY);
    }

    private static Set<String> found(List<Presentation> read, Pattern pattern) {
        return read.stream()
                .flatMap(one -> one.texts().values().stream())
                .flatMap(text -> pattern.matcher(text).results())
                .map(match -> match.group(match.groupCount()))
                .collect(Collectors.toSet());
    }
}

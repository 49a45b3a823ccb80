package hearthcast.publisher.read;

import hearthcast.publisher.read.PackageFiles.Content;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * An on-demand top manifest and all that it leads to, in either format.
 *
 * @param texts each manifest as players will get it, by path
 * @param others keys, initialisation segments and side files
 * @param notices what the operator should know
 * @param listings the files of each media playlist or representation, by a name that the next reading gives it too
 * @param isEnded false if its encoder may still be adding to its files
 */
public record Presentation(
        Map<String, String> texts,
        List<Rendition> renditions,
        List<Reference> others,
        List<String> notices,
        Map<String, List<Reference>> listings,
        boolean isEnded) {
    public static Presentation read(PackageFiles files, Reference top) {
        Content content = files.readManifest(top);
        return Mpd.isMpd(top, content) ? DashPackage.read(files, top, content) : HlsPackage.read(files, top, content);
    }

    public Stream<Reference> references() {
        return Stream.concat(
                renditions.stream()
                        .flatMap(one -> one.segments().stream())
                        .flatMap(one -> Stream.ofNullable(one.reference())),
                others.stream());
    }
}

package hearthcast.publisher.ondemand;

import hearthcast.BadInput;
import hearthcast.publisher.read.ManifestFiles;
import hearthcast.publisher.read.PackageFiles;
import hearthcast.publisher.read.Presentation;
import hearthcast.publisher.read.Reference;
import hearthcast.publisher.read.Reference.Kind;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Finds the manifests that a CMAF packager wrote beside the one being published, in the other format. They are taken
 * only if they name no file that the title lacks, so they give away nothing that the operator did not ask to publish.
 */
final class Companions {
    private Companions() {}

    /** By path. {@code known} are the manifests that the title has already. */
    static Map<String, Presentation> of(PackageFiles files, Set<String> known, Predicate<Reference> held) {
        Path folder = files.folder();
        boolean hasDash = known.stream().anyMatch(ManifestFiles::isMpdName);
        Map<String, Presentation> found = new LinkedHashMap<>();
        if (folder == null || files.tops().size() > 1) {
            return found;
        }
        for (Path manifest : Files.isReadable(folder) ? ManifestFiles.manifestsIn(folder) : List.<Path>of()) {
            String path = String.valueOf(manifest.getFileName());
            try {
                if (ManifestFiles.isMpdName(path) != hasDash && !known.contains(path)) {
                    Presentation read = Presentation.read(files, Reference.whole(Kind.PLAYLIST, path, null, ""));
                    if (isHeld(read, held)) {
                        found.put(path, read);
                    }
                }
            } catch (BadInput _) {
                // Nobody asked for it.
            }
        }
        Map.copyOf(found)
                .forEach((top, read) -> read.texts().keySet().stream()
                        .filter(path -> !path.equals(top))
                        .forEach(found::remove));
        return found;
    }

    private static boolean isHeld(Presentation read, Predicate<Reference> held) {
        return read.others().stream().allMatch(held)
                && read.renditions().stream().anyMatch(one -> !one.segments().isEmpty())
                && read.renditions().stream()
                        .flatMap(one -> one.segments().stream())
                        .allMatch(one -> one.optional() || (one.reference() != null && held.test(one.reference())));
    }
}

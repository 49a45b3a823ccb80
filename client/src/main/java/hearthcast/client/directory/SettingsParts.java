package hearthcast.client.directory;

import hearthcast.protocol.Scatter;
import hearthcast.protocol.auth.Keyring;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The settings as they travel between servers. A long list of revoked homes goes in pieces, so that a server fetches only those
 * that have changed. Immutable.
 *
 * @param whole the hash of the settings in one part. Where there are pieces, it only tells one version from another.
 * @param pieces the hashes of the settings without that list, and then of its pieces; empty if it is short
 * @param bytes by hash
 */
record SettingsParts(
        ServerSettings value, Keyring keyring, String whole, List<String> pieces, Map<String, byte[]> bytes) {
    /** A piece is about 15 KB, and the most revocations add 2.5 KB of hashes to the head. */
    private static final int MEAN_PIECE = 4_096;

    static SettingsParts of(ServerSettings settings, @Nullable SettingsParts previous) {
        if (previous != null && previous.value.equals(settings)) {
            return previous;
        }
        AdmissionKeys keys = settings.keys();
        List<Part<?>> pieces = new ArrayList<>();
        if (keys.revoked().size() > MEAN_PIECE) {
            pieces.add(Part.of(settings.with(keys.withRevoked(Set.of()))));
            LongStream.Builder piece = LongStream.builder();
            for (long home : keys.revoked()) {
                piece.add(home);
                // The ids say where a piece ends, so taking one out of the list leaves the later pieces as they were.
                if (Scatter.mix(home) % MEAN_PIECE == 0) {
                    pieces.add(Part.of(piece.build().toArray()));
                    piece = LongStream.builder();
                }
            }
            pieces.add(Part.of(piece.build().toArray()));
        }
        Part<ServerSettings> whole = Part.of(settings);
        Map<String, byte[]> bytes = new HashMap<>();
        (pieces.isEmpty() ? List.<Part<?>>of(whole) : pieces).forEach(piece -> bytes.put(piece.hash(), piece.bytes()));
        return new SettingsParts(
                settings,
                keys.keyring(),
                whole.hash(),
                pieces.stream().map(Part::hash).toList(),
                bytes);
    }

    static SettingsParts fetch(Head head, Part.Source source, @Nullable SettingsParts previous) throws IOException {
        if (previous != null
                && previous.whole.equals(head.settings())
                && previous.pieces.equals(head.settingsPieces())) {
            return previous;
        }
        Map<String, byte[]> bytes = new HashMap<>();
        Part.Source keeping = hash -> {
            byte[] known = previous == null ? null : previous.bytes.get(hash);
            byte[] part = known != null ? known : source.fetch(hash);
            bytes.put(hash, part);
            return part;
        };
        // Earlier releases may have stored the one part.
        List<String> pieces = source instanceof CacheFile file && file.parts().containsKey(head.settings())
                ? List.of()
                : head.settingsPieces();
        ServerSettings settings = Part.fetch(
                        pieces.isEmpty() ? head.settings() : pieces.getFirst(), keeping, ServerSettings.class)
                .value();
        Set<Long> revoked = new LinkedHashSet<>(settings.keys().revoked());
        for (String hash : pieces.stream().skip(1).toList()) {
            LongStream.of(Part.fetch(hash, keeping, long[].class).value()).forEach(revoked::add);
        }
        AdmissionKeys keys = settings.keys().withRevoked(revoked);
        return new SettingsParts(settings.with(keys), keys.keyring(), head.settings(), pieces, bytes);
    }
}

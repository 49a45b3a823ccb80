package hearthcast.client.enrolment;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.BadInput;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What one device enrols with: the operator's signature that this id earns for this account. The device gets the same id however
 * often it enrols, so a reset sheds no revocation, suspension or ceiling.
 */
public record DeviceToken(long home, String account, String signature) {
    private static final String PREFIX = "hearthcast-device-";
    private static final Pattern TEXT = Pattern.compile(PREFIX + "(\\d{1,18})\\.([\\w-]{2,344})\\.([\\w-]{86})");
    private static final int MOST_FILE_BYTES = 1_024;

    /** Null unless the text has the form of one. Only control can tell whether it is genuine. */
    public static @Nullable DeviceToken parse(String text) {
        Matcher parts = TEXT.matcher(text);
        if (!parts.matches() || parts.group(2).length() % 4 == 1) {
            return null;
        }
        return new DeviceToken(
                Long.parseLong(parts.group(1)),
                new String(Base64.getUrlDecoder().decode(parts.group(2)), UTF_8),
                parts.group(3));
    }

    public static DeviceToken read(Path file) throws IOException {
        if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
            throw new BadInput(file + " is not a file that this user may read");
        }
        try (InputStream in = Files.newInputStream(file)) {
            DeviceToken token = parse(new String(in.readNBytes(MOST_FILE_BYTES), UTF_8)
                    .replace("\uFEFF", "")
                    .strip());
            if (token == null) {
                throw new BadInput(file + " must hold one whole token from `hearthcast tokens`, and nothing else");
            }
            return token;
        }
    }

    public String text() {
        return PREFIX + home + "." + Base64.getUrlEncoder().withoutPadding().encodeToString(account.getBytes(UTF_8))
                + "." + signature;
    }

    @Override
    public String toString() {
        return "DeviceToken[" + home + "]";
    }
}

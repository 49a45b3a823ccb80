package hearthcast.client.enrolment;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.Hosts;
import hearthcast.client.cluster.JoinFile;
import hearthcast.client.cluster.TrustStore;
import hearthcast.client.directory.DirectoryFetcher;
import hearthcast.client.directory.HomeDirectory;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.process.Pause;
import hearthcast.protocol.Backoff;
import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.HomeId;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongPredicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A box's side of enrolment. A refusal is {@link BadInput}. */
public final class Enrolment {
    public static final String ENROL = "/enrol";
    public static final String REKEY = "/rekey";
    private static final Logger LOG = LoggerFactory.getLogger(Enrolment.class);
    private static final String PASS_FILE = "identity.pass";
    private static final Pattern PASS = Pattern.compile("\\d{1,19}-\\d{1,9}-[0-9a-f]{64}");
    private static final long FIRST_BACKOFF_MS = 200;
    private static final long QUIET_BACKOFF_MS = 2_000;
    private static final long MAX_BACKOFF_MS = 60_000;
    private static final int SCHEDULERS_ASKED = 2;
    private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(2);

    /** An empty region means the first. */
    public record Application(String token, String region) {}

    private Enrolment() {}

    /** The stored credentials, or else new ones, for which it waits as long as control is down. */
    public static Credentials credentials(JoinFile join, @Nullable String region, Path dataDir) throws IOException {
        List<String> names = join.regionNames();
        IdentityFile file = new IdentityFile(dataDir, join.cluster());
        if (file.exists()) {
            Credentials stored = checked(join, dataDir, file);
            if (region != null && !names.isEmpty() && names.indexOf(region) != HomeId.region(stored.id())) {
                LOG.warn("This box stays in the region in which it enrolled, which is not '{}'", region);
            }
            return stored;
        }
        if (region != null && !names.isEmpty() && !names.contains(region)) {
            throw new BadInput("there is no region '" + region + "': the join file lists " + String.join(", ", names));
        }
        return enrolAndStore(join, dataDir, new Application(join.enrolmentToken(), region == null ? "" : region));
    }

    /**
     * Stores the identity that this token stands for, unless the folder has it, and waits as long as control is down.
     * Hold the folder's lock.
     */
    public static void useToken(DeviceToken token, JoinFile join, Path dataDir) throws IOException {
        IdentityFile file = new IdentityFile(dataDir, join.cluster());
        if (!file.exists()) {
            var _ = enrolAndStore(join, dataDir, new Application(token.text(), ""));
        } else if (file.read().credentials().id() != token.home()) {
            throw new BadInput("this box has enrolled as "
                    + file.read().credentials().id() + ", and the token is for " + token.home()
                    + "; delete identity.json in " + dataDir + " to earn for the token's account from now on");
        }
    }

    private static Credentials enrolAndStore(JoinFile join, Path dataDir, Application application) throws IOException {
        Papers enrolled = enrol(join, dataDir, application);
        new IdentityFile(dataDir, join.cluster()).keepAsFormer();
        store(join, dataDir, enrolled);
        return enrolled.credentials();
    }

    /**
     * Whether the identity was last used in another folder, where it may still be in use. If not, this folder is noted as
     * its own. Call while holding the folder's lock, and before the key can be renewed.
     */
    public static boolean isCopy(JoinFile join, Path dataDir) {
        IdentityFile file = new IdentityFile(dataDir, join.cluster());
        IdentityFile.Stored stored = file.read();
        try {
            if (isOfAnotherFolder(stored, dataDir)) {
                return true;
            } else if (stored.isChecked()) {
                // The seal comes first, since another folder's would count against an identity that has marks.
                FolderSeal.renew(dataDir);
                file.write(stored.credentials(), FolderMarks.of(dataDir));
            }
        } catch (IOException | UnsupportedOperationException e) {
            LOG.warn("Cannot mark {}, so a copy of it may not be noticed: {}", dataDir, e.toString());
        }
        return false;
    }

    /**
     * Whether identity.json has been deleted in a copy, which is the owner's word that the original is still in use. Call while
     * holding the folder's lock, and before enrolling. With the original's token it would get the original's id, so then the file is
     * put back, and it stays a copy.
     */
    public static boolean isSecondBox(JoinFile join, Path dataDir, @Nullable DeviceToken token) throws IOException {
        IdentityFile file = new IdentityFile(dataDir, join.cluster());
        IdentityFile.Stored left = file.leftBehind();
        if (left == null || !isOfAnotherFolder(left, dataDir)) {
            return false;
        }
        if (token != null && token.home() == left.credentials().id()) {
            file.write(left.credentials(), left.marks());
        }
        return !file.exists();
    }

    private static boolean isOfAnotherFolder(IdentityFile.Stored stored, Path dataDir) throws IOException {
        return stored.marks() != null
                && (!stored.marks().areOfSameFolder(FolderMarks.of(dataDir)) || FolderSeal.isCopied(dataDir));
    }

    /** Takes the owner's word that the identity is used in no other folder, and returns its id. Hold the folder's lock. */
    public static long acceptMove(JoinFile join, Path dataDir) throws IOException {
        IdentityFile file = new IdentityFile(dataDir, join.cluster());
        if (!file.exists()) {
            throw new BadInput(dataDir + " has no identity.json, so no box was moved there");
        }
        IdentityFile.Stored stored = file.read();
        if (stored.marks() != null) {
            FolderSeal.renew(dataDir);
            file.write(stored.credentials(), FolderMarks.of(dataDir));
        }
        return stored.credentials().id();
    }

    /** The credentials that a box had before it enrolled again. Those that are no longer needed are deleted. */
    public static List<Credentials> former(JoinFile join, Path dataDir, LongPredicate isNeeded) throws IOException {
        return new IdentityFile(dataDir, join.cluster()).former(isNeeded);
    }

    /** Exchanges the stored key for the current epoch's, in one try. The old one works until it is retired. */
    public static Credentials rekey(JoinFile join, Path dataDir) throws IOException {
        try (AdminClient client = client(join, dataDir)) {
            return rekey(client, join, dataDir);
        }
    }

    /** The same for a running home, which has its key in hand and knows where control is now. It stores nothing. */
    public static Papers renew(JoinFile join, HomeDirectory directory, Papers current) throws IOException {
        try (AdminClient client = AdminClient.home(directory.trust())) {
            return ask(client, join.controlsAnd(directory.listing().controls()), REKEY, current);
        }
    }

    /** A pass that is missing or damaged is merely asked for again. */
    public static Papers papers(Path dataDir, Credentials credentials) {
        String pass;
        try {
            pass = Files.readString(dataDir.resolve(PASS_FILE));
        } catch (IOException unreadable) {
            pass = "";
        }
        return new Papers(
                credentials.id(),
                credentials.epoch(),
                credentials.key(),
                PASS.matcher(pass).matches() ? pass : "");
    }

    public static void store(JoinFile join, Path dataDir, Papers papers) throws IOException {
        new IdentityFile(dataDir, join.cluster()).write(papers.credentials());
        if (!papers.pass().isEmpty() && !papers.equals(papers(dataDir, papers.credentials()))) {
            DurableFiles.write(dataDir.resolve(PASS_FILE), papers.pass().getBytes(StandardCharsets.UTF_8));
        }
    }

    private static Credentials rekey(AdminClient client, JoinFile join, Path dataDir) throws IOException {
        Credentials stored = new IdentityFile(dataDir, join.cluster()).read().credentials();
        Papers renewed = ask(client, join.controls(), REKEY, papers(dataDir, stored));
        store(join, dataDir, renewed);
        return renewed.credentials();
    }

    /** Only control can tell whether a key without a checksum is whole. While it is down, the key is used as it is. */
    private static Credentials checked(JoinFile join, Path dataDir, IdentityFile file) {
        IdentityFile.Stored stored = file.read();
        if (stored.isChecked()) {
            return stored.credentials();
        }
        try (AdminClient client = client(join, dataDir)) {
            return rekey(client.withTimeout(CHECK_TIMEOUT), join, dataDir);
        } catch (IOException e) {
            LOG.warn("This box's key has no checksum yet, and will be checked at the next start: {}", e.getMessage());
            return stored.credentials();
        }
    }

    private static Papers enrol(JoinFile join, Path dataDir, Application application) throws IOException {
        TrustStore trust = new TrustStore(join).keepIn(dataDir);
        try (AdminClient client = AdminClient.home(trust)) {
            DirectoryFetcher directory = new DirectoryFetcher(client, trust);
            List<URI> controls = join.controls();
            Backoff backoff = new Backoff(FIRST_BACKOFF_MS, MAX_BACKOFF_MS, 1.25);
            while (true) {
                try {
                    return ask(client, controls, ENROL, application);
                } catch (IOException e) {
                    if (backoff.pause() > QUIET_BACKOFF_MS) {
                        LOG.warn("Cannot enrol yet: {}", e.getMessage());
                    }
                    Pause.of(Duration.ofMillis(backoff.next(ThreadLocalRandom.current())));
                    controls = join.controlsAnd(listedControls(directory, join));
                }
            }
        }
    }

    /** Where control is now, by the word of any server in the join file. It may have moved. */
    private static List<URI> listedControls(DirectoryFetcher directory, JoinFile join) {
        List<URI> schedulers =
                new ArrayList<>(join.regions().stream().flatMap(List::stream).toList());
        Collections.shuffle(schedulers);
        for (URI source : Hosts.everyAddress(
                Stream.concat(join.controls().stream(), schedulers.stream().limit(SCHEDULERS_ASKED))
                        .toList())) {
            try {
                return directory.controls(source, join.enrolmentToken());
            } catch (IOException unanswered) {
                // The next may do.
            }
        }
        return List.of();
    }

    private static AdminClient client(JoinFile join, Path dataDir) {
        return AdminClient.home(new TrustStore(join).keepIn(dataDir));
    }

    private static Papers ask(AdminClient client, List<URI> known, String path, Object body) throws IOException {
        List<URI> controls = new ArrayList<>(Hosts.everyAddress(known));
        Collections.shuffle(controls);
        while (true) {
            try {
                return client.post(controls.removeLast().resolve(path), body, Papers.class);
            } catch (IOException e) {
                if (controls.isEmpty()) {
                    throw e;
                }
            }
        }
    }
}

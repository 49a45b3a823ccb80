package hearthcast.server.ledger;

import hearthcast.BadInput;
import hearthcast.core.ledger.Account;
import hearthcast.core.ledger.Accounts;
import hearthcast.core.ledger.Doubt;
import hearthcast.core.ledger.Earned;
import hearthcast.core.ledger.LedgerEntry;
import hearthcast.core.ledger.Periods;
import hearthcast.core.ledger.Records;
import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.AdminRequest;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.protocol.auth.HomeId;
import hearthcast.raft.Replica;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.regex.Pattern;

/** The operator's calls on one replica. Only the leader answers those that read or change the accounts. */
final class LedgerRoutes {
    static final String HEALTH = "/ledger/v1/health";
    static final String BALANCE = "/ledger/v1/balance";
    static final String EXPORT = "/ledger/v2/export";
    static final String PERIODS = "/ledger/v2/periods";
    static final String CLOSE = "/ledger/v2/close";
    static final String RECONCILE = "/ledger/v2/reconcile";
    static final String REMEMBER = "/ledger/v3/remember";
    static final String BACKUP = "/ledger/v1/backup";
    static final String SNAPSHOT = "/ledger/v1/snapshot";

    private static final String WAITING = "receipts wait on their boxes, because " + Payouts.IN_DOUBT;
    private static final Pattern PERIOD_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,63}");

    private final Replica replica;
    private final SharedAccounts accounts;
    private final int group;
    private final IntSupplier groups;

    /** @param groups how many the directory lists, or 0 while there is none */
    LedgerRoutes(Replica replica, SharedAccounts accounts, int group, IntSupplier groups) {
        this.group = group;
        this.groups = groups;
        this.replica = replica;
        this.accounts = accounts;
    }

    void register(AdminServer admin) {
        admin.route("GET", HEALTH, Access.SERVER, _ -> report());
        admin.route("GET", BALANCE, Access.ADMIN, this::balance);
        admin.route("GET", EXPORT, Access.ADMIN, this::export);
        admin.route("GET", PERIODS, Access.ADMIN, _ -> AdminReply.json(read(Accounts::periods)));
        admin.route("POST", CLOSE, Access.ADMIN, this::close);
        admin.route("POST", RECONCILE, Access.ADMIN, Replica.MAX_COMMAND_BYTES, this::reconcile);
        admin.route("POST", REMEMBER, Access.ADMIN, Replica.MAX_COMMAND_BYTES / 2, this::remember);
        admin.health("restore", () -> accounts.with(Accounts::awaitsReconciling) ? WAITING : null);
        admin.route("GET", BACKUP, Access.ADMIN, _ -> backup());
        admin.route("POST", SNAPSHOT, Access.ADMIN, _ -> snapshot());
    }

    static String checkedName(String name) {
        if (!PERIOD_NAME.matcher(name).matches()) {
            throw new BadInput("a period's name is 1 to 64 letters, digits, '.', '_' or '-', such as 2027-01");
        }
        return name;
    }

    private AdminReply report() {
        return AdminReply.json(
                new ReplicaReport(replica.health(), group, groups.getAsInt(), LedgerEntry.VERSION).toJson());
    }

    private AdminReply balance(AdminRequest request) throws IOException {
        long box = request.number("box");
        if (HomeId.ledgerGroup(box) != group) {
            throw new BadInput("box " + box + " is not in ledger group " + group);
        }
        return AdminReply.json(read(current -> current.balance(box)));
    }

    private AdminReply export(AdminRequest request) throws IOException {
        String name = request.optional("period");
        SharedAccounts.View view = read(_ -> accounts.download());
        try {
            Function<Account, Earned> part = name == null ? Account::total : kept(view.periods(), name);
            return stream(view, out -> BalanceStream.write(view, part, out));
        } catch (BadInput e) {
            view.release();
            throw e;
        }
    }

    private AdminReply backup() throws IOException {
        SharedAccounts.View view = read(_ -> accounts.download());
        return stream(view, view::writeTo);
    }

    private AdminReply snapshot() {
        var _ = replica.snapshot();
        return AdminReply.empty();
    }

    private AdminReply close(AdminRequest request) throws IOException {
        String name = checkedName(request.query("period"));
        int groups = Math.toIntExact(request.number("groups"));
        await(replica.submit(LedgerEntry.closing(new Periods.Closed(name, System.currentTimeMillis(), groups))));
        Periods periods = read(Accounts::periods);
        if (!periods.knows(name)) {
            throw new BadInput(
                    periods.inDoubt()
                            ? Payouts.IN_DOUBT
                            : "the ledger has closed " + Periods.MAX_CLOSED + " periods, which is its limit");
        }
        return AdminReply.json(periods);
    }

    private AdminReply reconcile(AdminRequest request) throws IOException {
        List<String> paid = Arrays.stream(request.json(String[].class))
                .map(LedgerRoutes::checkedName)
                .toList();
        String said = request.optional("carried");
        Doubt.Carried carried = Arrays.stream(Doubt.Carried.values())
                .filter(each -> each.name().equals(said))
                .findAny()
                .orElse(Doubt.Carried.UNKNOWN);
        await(replica.submit(LedgerEntry.reconciling(paid, carried)));
        return AdminReply.json(read(Accounts::periods));
    }

    /** Answers whether more records would be of use. */
    private AdminReply remember(AdminRequest request) throws IOException {
        try {
            await(replica.submit(LedgerEntry.remembering(Records.decode(ByteBuffer.wrap(request.body())))));
        } catch (BufferUnderflowException e) {
            throw new BadInput("the body is not a series of accounts", e);
        }
        return AdminReply.json(accounts.with(Accounts::takesNotes));
    }

    private static Function<Account, Earned> kept(Periods periods, String name) {
        int period = periods.find(checkedName(name));
        if (!periods.isKept(period)) {
            throw new BadInput("this ledger group does not hold period " + name);
        }
        return account -> account.in(period);
    }

    private static AdminReply stream(SharedAccounts.View view, AdminReply.Body body) {
        return AdminReply.stream("application/octet-stream", out -> {
            try {
                body.writeTo(out);
            } finally {
                view.release();
            }
        });
    }

    /** Sees every credit that was acknowledged before the call. */
    private <T> T read(Function<Accounts, T> query) throws IOException {
        return await(replica.read(() -> accounts.with(query)));
    }

    private static <T> T await(Future<T> future) throws IOException {
        try {
            return future.get();
        } catch (ExecutionException e) {
            throw new IOException(Objects.requireNonNullElse(e.getCause(), e).getMessage(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }
}

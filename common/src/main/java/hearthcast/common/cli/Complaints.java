package hearthcast.common.cli;

import hearthcast.BadInput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Turns what went wrong into one line in plain words, and an exit status. Only a bug keeps its stack trace. */
public final class Complaints {
    private static final int FAILED = 1;
    private static final Pattern CONTROL = Pattern.compile("\\p{Cc}");

    private Complaints() {}

    public static int aboutArguments(ParameterException problem) {
        CommandLine command = problem.getCommandLine();
        List<String> unmatched = command.getUnmatchedArguments();
        String help = "; see `" + command.getCommandSpec().qualifiedName() + " --help`";
        if (unmatched.isEmpty()) {
            if (command.getParent() == null
                    && String.valueOf(problem.getMessage()).startsWith("Missing required subcommand")) {
                command.usage(command.getErr());
                return ExitCode.USAGE;
            }
            return say(
                    command,
                    String.valueOf(problem.getMessage())
                            .replaceFirst("is not an? (int|long)$", "is not a whole number, or is too large")
                            .replaceFirst("cannot convert ('.*') to BigDecimal .*", "$1 is not a number")
                            .replaceFirst("^Missing required subcommand", "a command is missing" + help),
                    ExitCode.USAGE);
        }
        String word = unmatched.getFirst();
        String kind = word.startsWith("-")
                ? "unknown option"
                : command.getSubcommands().isEmpty() ? "unexpected argument" : "unknown command";
        List<String> near = new UnmatchedArgumentException(command, unmatched).getSuggestions();
        return say(
                command,
                kind + " '" + word + "'" + (near.isEmpty() ? "" : " (perhaps " + near.getFirst() + ")") + help,
                ExitCode.USAGE);
    }

    public static int aboutRun(CommandLine command, Exception problem) throws Exception {
        Exception cause = problem instanceof UncheckedIOException wrapper ? wrapper.getCause() : problem;
        if (!(cause instanceof BadInput || cause instanceof IOException)) {
            throw problem;
        }
        boolean badInput = cause instanceof BadInput || cause instanceof FileSystemException;
        return say(command, inPlainWords(cause), badInput ? ExitCode.USAGE : FAILED);
    }

    /** Many of Java's file errors give their reason only in the name of their class. */
    private static String inPlainWords(Exception problem) {
        String text = Objects.requireNonNullElse(problem.getMessage(), problem.toString());
        for (@Nullable Throwable cause = problem; cause != null; cause = cause.getCause()) {
            if (cause instanceof FileSystemException file) {

                String quoted = text.endsWith(file.toString()) ? file.toString() : String.valueOf(file.getMessage());
                if (text.endsWith(quoted)) {
                    String start = text.substring(0, text.length() - quoted.length());
                    return start + (start.contains(file.getFile() + ":") ? "" : file.getFile() + ": ") + reason(file);
                }
            }
        }
        return text;
    }

    private static String reason(FileSystemException problem) {
        return switch (problem) {
            case NoSuchFileException _ -> "no such file or folder";
            case AccessDeniedException _ -> "permission denied";
            case FileAlreadyExistsException _ -> "a file of that name is in the way";
            case NotDirectoryException _ -> "not a folder";
            default ->
                Objects.requireNonNullElse(problem.getReason(), "cannot be used")
                        .toLowerCase(Locale.ROOT);
        };
    }

    /** Names that users chose may hold line breaks and escape codes. */
    private static int say(CommandLine command, String text, int status) {
        String line = CONTROL.matcher(text)
                .replaceAll(found -> Matcher.quoteReplacement(
                        "\\x%02x".formatted((int) found.group().charAt(0))));
        command.getErr().println("hearthcast: " + line);
        return status;
    }
}

/* Keeping a new result on the card that uses it. See `entries.cu` for the sums.
 *
 * `exact` [plane - first, y, x] has the last results as they were computed. The one that is used
 * leads by a share of its change.
 */
#define KEEPING cf *__restrict__ exact, int first, const float *leads, int fresh, Check *checks, \
                Check *result_checks, double *squares

struct Keeper {
    int plane;
    float lead;
    bool is_fresh;
    Check read = 0, written = 0, led = 0;
    float changes = 0, sizes = 0;

    /* Returns what is to be used in place of this pixel's `value`. */
    METHOD cf keep(cf value, cf &last, unsigned y, unsigned x) {
        const cf old = is_fresh ? cf{0, 0} : last, ahead = lead ? value + (value - old) * lead : value;
        last = value;
        read += check_of(old, plane, y, x), written += check_of(value, plane, y, x);
        led += check_of(ahead, plane, y, x);
        changes += squared(value - old), sizes += squared(value);
        return ahead;
    }

    METHOD void finish(Check *checks, Check *result_checks, double *squares) {
        add_up(checks, 2 * plane, read), add_up(checks, 2 * plane + 1, written);
        add_up(result_checks, 2 * plane + 1, led);
        add_up(squares, 2 * plane, (double)changes), add_up(squares, 2 * plane + 1, (double)sizes);
    }
};

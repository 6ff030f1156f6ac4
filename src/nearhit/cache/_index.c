/* A table of keys in buckets, searched by exact Euclidean distance.
 *
 * It grows one hash slot at a time and is invisible to the garbage collector, so a million keys
 * cause no pause. Items must not refer back to their index. The GIL serialises all calls.
 */
#include <Python.h>
#include <math.h>
#include <stdlib.h>

#include "native.h"

enum { HEAD = 16, BLOCK = 64, MAX_LIMIT = 64, SEGMENT = 1024 };

/* Linear hashing over intrusive chains. */
typedef struct Link {
    struct Link *next;
    uint64_t name;
} Link;

typedef struct {
    Link ***segments;
    size_t slots, count;
} Map;

typedef struct Record {
    Link link;
    struct Bucket *bucket;
    struct Record *older, *newer;
    PyObject *item, *owner; /* `owner` keeps `key` alive */
    const float *key;
    size_t width, position;
    uint64_t sequence;
} Record;

/* `heads[d * room + i]` is float `d` of key `i`: most keys are ruled out by their first floats. */
typedef struct Bucket {
    Link link;
    float *heads;
    Record **records;
    size_t count, room;
} Bucket;

typedef struct {
    PyObject_HEAD
    Map records, buckets;
    Record *oldest, *newest;
    uint64_t sequence;
} Index;

typedef struct {
    Record *record;
    double squared;
} Match;

static size_t span(size_t slots) { return (size_t)1 << (63 - __builtin_clzll(slots)); }
static Link **slot_at(Map *map, size_t slot) { return map->segments[slot / SEGMENT] + slot % SEGMENT; }

static Link **chain(Map *map, uint64_t name)
{
    size_t low = span(map->slots), slot = mix(name) & (2 * low - 1);
    return slot_at(map, slot < map->slots ? slot : slot - low);
}

static Link **locate(Map *map, uint64_t name)
{
    Link **link = chain(map, name);
    while (*link && (*link)->name != name)
        link = &(*link)->next;
    return link;
}

static void *map_get(Map *map, uint64_t name) { return map->count ? *locate(map, name) : NULL; }

static void push(Map *map, Link *link)
{
    Link **head = chain(map, link->name);
    link->next = *head;
    *head = link;
}

/* Make sure of a slot for one more link, by splitting one chain. */
static int map_reserve(Map *map)
{
    if (map->count < map->slots)
        return 1;
    if (map->slots % SEGMENT == 0) {
        size_t used = map->slots / SEGMENT;
        Link ***segments = realloc(map->segments, (used + 1) * sizeof *segments);
        if (!segments)
            return 0;
        map->segments = segments;
        if (!(segments[used] = calloc(SEGMENT, sizeof(Link *))))
            return 0;
    }
    if (!map->slots++)
        return 1;
    Link **split = slot_at(map, map->slots - 1 - span(map->slots - 1)), *link = *split;
    *split = NULL;
    for (Link *next; link; link = next) {
        next = link->next;
        push(map, link);
    }
    return 1;
}

static void map_add(Map *map, Link *link, uint64_t name)
{
    link->name = name;
    push(map, link);
    map->count++;
}

static void map_remove(Map *map, Link *link)
{
    *locate(map, link->name) = link->next;
    map->count--;
}

static void map_free(Map *map)
{
    for (size_t i = 0; i * SEGMENT < map->slots; i++)
        free(map->segments[i]);
    free(map->segments);
}

static void fill_head(Bucket *bucket, const Record *record)
{
    for (size_t d = 0; d < HEAD; d++)
        bucket->heads[d * bucket->room + record->position] = d < record->width ? record->key[d] : 0;
}

static int bucket_resize(Bucket *bucket, size_t room)
{
    Record **records = malloc(room * (sizeof *records + HEAD * sizeof(float)));
    if (!records)
        return 0;
    float *heads = (float *)(records + room);
    for (size_t d = 0; d < HEAD && bucket->count; d++)
        memcpy(heads + d * room, bucket->heads + d * bucket->room, bucket->count * sizeof *heads);
    if (bucket->count)
        memcpy(records, bucket->records, bucket->count * sizeof *records);
    free(bucket->records);
    bucket->records = records, bucket->heads = heads, bucket->room = room;
    return 1;
}

static void drop_if_empty(Index *self, Bucket *bucket)
{
    if (bucket->count)
        return;
    map_remove(&self->buckets, &bucket->link);
    free(bucket->records);
    free(bucket);
}

/* Returns the record's reference to its item. */
static PyObject *take(Index *self, Record *record)
{
    Bucket *bucket = record->bucket;
    PyObject *item = record->item;
    size_t last = --bucket->count;
    (bucket->records[record->position] = bucket->records[last])->position = record->position;
    fill_head(bucket, bucket->records[record->position]);
    if (last && 4 * last < bucket->room)
        bucket_resize(bucket, 2 * last);
    drop_if_empty(self, bucket);
    *(record->older ? &record->older->newer : &self->oldest) = record->newer;
    *(record->newer ? &record->newer->older : &self->newest) = record->older;
    map_remove(&self->records, &record->link);
    Py_DECREF(record->owner);
    free(record);
    return item;
}

static PyObject *add(Index *self, PyObject *args)
{
    unsigned long long id, name;
    PyObject *key, *item;
    if (!PyArg_ParseTuple(args, "KKSO", &id, &name, &key, &item))
        return NULL;
    if (map_get(&self->records, id))
        Py_RETURN_FALSE;
    if (!map_reserve(&self->records) || !map_reserve(&self->buckets))
        return PyErr_NoMemory();
    Bucket *bucket = map_get(&self->buckets, name);
    if (!bucket) {
        if (!(bucket = calloc(1, sizeof *bucket)))
            return PyErr_NoMemory();
        map_add(&self->buckets, &bucket->link, name);
    }
    Record *record = NULL;
    if (bucket->count < bucket->room || bucket_resize(bucket, bucket->room * 3 / 2 + 1))
        record = malloc(sizeof *record);
    if (!record) {
        drop_if_empty(self, bucket);
        return PyErr_NoMemory();
    }
    *record = (Record){.bucket = bucket, .older = self->newest, .item = Py_NewRef(item),
                       .owner = Py_NewRef(key), .key = (const float *)PyBytes_AsString(key),
                       .width = PyBytes_Size(key) / sizeof(float), .position = bucket->count++,
                       .sequence = self->sequence++};
    fill_head(bucket, record);
    bucket->records[record->position] = record;
    *(self->newest ? &self->newest->newer : &self->oldest) = record;
    self->newest = record;
    map_add(&self->records, &record->link, id);
    Py_RETURN_TRUE;
}

static PyObject *pop(Index *self, PyObject *id)
{
    Record *record = map_get(&self->records, PyLong_AsUnsignedLongLongMask(id));
    if (PyErr_Occurred())
        return NULL;
    return record ? take(self, record) : Py_NewRef(Py_None);
}

static PyObject *pop_oldest(Index *self, PyObject *unused)
{
    return self->oldest ? take(self, self->oldest) : Py_NewRef(Py_None);
}

/* In double precision, where squares of any floats neither overflow nor vanish. */
INLINE double squared(const float *a, const float *b, size_t n)
{
    double lanes[8] = {0}, sum = 0;
    size_t i = 0;
    for (; i + 8 <= n; i += 8)
        for (int lane = 0; lane < 8; lane++) {
            double difference = (double)a[i + lane] - b[i + lane];
            lanes[lane] += difference * difference;
        }
    for (; i < n; i++)
        sum += ((double)a[i] - b[i]) * ((double)a[i] - b[i]);
    return sum + ((lanes[0] + lanes[4]) + (lanes[2] + lanes[6])) +
           ((lanes[1] + lanes[5]) + (lanes[3] + lanes[7]));
}

static int better(const Match *a, const Match *b)
{
    return a->squared < b->squared ||
           (a->squared == b->squared && a->record->sequence > b->record->sequence);
}

/* The best matches so far, in order, and the squared distance that a further one must be within. */
typedef struct {
    Match best[MAX_LIMIT];
    size_t found, limit;
    double bound;
} Ranking;

INLINE void consider(Ranking *ranking, Record *record, const float *key, size_t width)
{
    Match match = {record, 0}, *best = ranking->best, *last = best + ranking->limit - 1;
    int full = ranking->found == ranking->limit;
    if (record->width != width)
        return;
    for (size_t at = 0; at < width && match.squared <= ranking->bound; at += BLOCK)
        match.squared += squared(key + at, record->key + at, least(width - at, BLOCK));
    if (!(match.squared <= ranking->bound) || (full && !better(&match, last)))
        return;
    Match *place = full ? last : best + ranking->found++;
    for (; place > best && better(&match, place - 1); place--)
        *place = place[-1];
    *place = match;
    if (ranking->found == ranking->limit)
        ranking->bound = last->squared;
}

/* Single precision is enough to rule keys out: where it vanishes or rounds, it lets them pass. */
CLONED static void scan(const Bucket *bucket, const float *key, size_t width, Ranking *ranking)
{
    for (size_t start = 0; start < bucket->count; start += BLOCK) {
        size_t count = least(bucket->count - start, BLOCK);
        float partial[BLOCK] = {0}, bound = ranking->bound * 1.001 + 1e-36;
        int near = 1;
        for (size_t d = 0; d < least(width, HEAD) && near; d++) {
            const float *floats = bucket->heads + d * bucket->room + start;
            near = 0;
            for (size_t i = 0; i < count; i++) {
                partial[i] += (floats[i] - key[d]) * (floats[i] - key[d]);
                near |= partial[i] <= bound;
            }
        }
        for (size_t i = 0; i < count && near; i++)
            if (partial[i] <= bound)
                consider(ranking, bucket->records[start + i], key, width);
    }
}

static PyObject *search(Index *self, PyObject *names, const float *key, size_t width,
                        double radius, size_t limit)
{
    Ranking ranking = {.limit = limit, .bound = radius * radius};
    PyObject *items[MAX_LIMIT];
    for (Py_ssize_t i = 0, count = PyList_Size(names); i < count && radius >= 0; i++) {
        PyObject *name = PyList_GetItem(names, i);
        if (!PyLong_Check(name))
            return PyErr_Format(PyExc_TypeError, "buckets are named by integers");
        Bucket *bucket = map_get(&self->buckets, PyLong_AsUnsignedLongLongMask(name));
        if (bucket)
            scan(bucket, key, width, &ranking);
    }
    if (PyErr_Occurred())
        return NULL;
    size_t found = ranking.found;
    /* Making a list may run the collector, and so other code: hold the items first. */
    for (size_t i = 0; i < found; i++)
        items[i] = Py_NewRef(ranking.best[i].record->item);
    PyObject *result = PyList_New(found);
    for (size_t i = 0; i < found; i++)
        if (result)
            PyList_SetItem(result, i, items[i]);
        else
            Py_DECREF(items[i]);
    return result;
}

static PyObject *find(Index *self, PyObject *args)
{
    Py_buffer keys;
    PyObject *probes, *radii, *result = NULL;
    Py_ssize_t limit;
    if (!PyArg_ParseTuple(args, "O!y*O!n", &PyList_Type, &probes, &keys, &PyList_Type, &radii,
                          &limit))
        return NULL;
    Py_ssize_t count = PyList_Size(probes);
    size_t width = count ? keys.len / sizeof(float) / count : 0;
    if (limit < 1 || limit > MAX_LIMIT || PyList_Size(radii) != count ||
        width * sizeof(float) * count != (size_t)keys.len)
        PyErr_Format(PyExc_ValueError, "a search needs a key and a radius for each list of "
                                       "buckets, and a limit of 1 to %d", MAX_LIMIT);
    else
        result = PyList_New(count);
    for (Py_ssize_t i = 0; result && i < count; i++) {
        double radius = PyFloat_AsDouble(PyList_GetItem(radii, i));
        PyObject *found = PyErr_Occurred() ? NULL : search(self, PyList_GetItem(probes, i),
                                                           (float *)keys.buf + i * width, width,
                                                           radius, limit);
        if (!found || PyList_SetItem(result, i, found))
            Py_CLEAR(result);
    }
    PyBuffer_Release(&keys);
    return result;
}

static PyObject *items(Index *self, PyObject *args)
{
    PyObject *name;
    Py_ssize_t most;
    if (!PyArg_ParseTuple(args, "On", &name, &most))
        return NULL;
    PyObject *result = PyList_New(0);
    int failed = !result;
    if (name == Py_None) {
        for (Record *record = self->oldest; !failed && record && most--; record = record->newer)
            failed = PyList_Append(result, record->item);
    } else {
        Bucket *bucket = map_get(&self->buckets, PyLong_AsUnsignedLongLongMask(name));
        for (size_t i = 0; !failed && bucket && i < bucket->count && most--; i++)
            failed = PyList_Append(result, bucket->records[i]->item);
    }
    if (PyErr_Occurred())
        Py_CLEAR(result);
    return result;
}

static Py_ssize_t length(Index *self) { return self->records.count; }

static void destroy(Index *self)
{
    PyTypeObject *type = Py_TYPE((PyObject *)self);
    while (self->oldest)
        Py_DECREF(take(self, self->oldest));
    map_free(&self->records);
    map_free(&self->buckets);
    PyObject_Free(self);
    Py_DECREF(type);
}

static PyObject *distance(PyObject *module, PyObject *args)
{
    Py_buffer a, b;
    if (!PyArg_ParseTuple(args, "y*y*", &a, &b))
        return NULL;
    double result = a.len == b.len ? sqrt(squared(a.buf, b.buf, a.len / sizeof(float))) : NAN;
    PyBuffer_Release(&a);
    PyBuffer_Release(&b);
    return PyFloat_FromDouble(result);
}

static PyMethodDef index_methods[] = {
    {"add", (PyCFunction)add, METH_VARARGS, NULL},
    {"pop", (PyCFunction)pop, METH_O, NULL},
    {"pop_oldest", (PyCFunction)pop_oldest, METH_NOARGS, NULL},
    {"find", (PyCFunction)find, METH_VARARGS, NULL},
    {"items", (PyCFunction)items, METH_VARARGS, NULL},
    {NULL},
};
static PyType_Slot slots[] = {
    {Py_tp_methods, index_methods}, {Py_tp_dealloc, destroy}, {Py_sq_length, length}, {0},
};
static PyType_Spec spec = {"nearhit.cache._index.Index", sizeof(Index), 0, Py_TPFLAGS_DEFAULT, slots};
static PyMethodDef methods[] = {{"distance", distance, METH_VARARGS, NULL}, {NULL}};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_index", NULL, -1, methods};

PyMODINIT_FUNC PyInit__index(void)
{
    PyObject *module = PyModule_Create(&definition), *type = PyType_FromSpec(&spec);
    if (!module || !type || PyModule_AddObjectRef(module, "Index", type) ||
        PyModule_AddIntMacro(module, MAX_LIMIT))
        Py_CLEAR(module);
    Py_XDECREF(type);
    return module;
}

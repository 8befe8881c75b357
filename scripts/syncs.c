// syncs DIR MODE THREADS KB: synced appends, flat out for 2 s. MODE has f(allocate) z(eroed) d(irect) w(riteback early) x (drop) h(uge aligned)
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
#include <sys/resource.h>
char *dir,*mode,*buf; long len,room,done; int fds[4096]; double end;
double now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec+t.tv_nsec/1e9;}
void stat_(long*s){FILE*f=fopen(getenv("STAT")?:"/sys/block/vda/stat","r");for(int i=0;i<17;i++)fscanf(f,"%ld",s+i);fclose(f);}
double cpu(){struct rusage u;getrusage(RUSAGE_SELF,&u);return u.ru_stime.tv_sec+u.ru_stime.tv_usec/1e6;}
void*run(void*p){int fd=fds[(long)p];for(long at=0;at+len<=room&&now()<end;at+=len){
 if(pwrite(fd,buf,len,at)!=len)abort(); if(!strchr(mode,'n'))fdatasync(fd); else sync_file_range(fd,at,len,7);
 if(strchr(mode,'x'))posix_fadvise(fd,at,len,POSIX_FADV_DONTNEED); __sync_fetch_and_add(&done,1);}return 0;}
int main(int c,char**v){dir=v[1];mode=v[2];long n=atoi(v[3]);len=atol(v[4])<<10;room=(atol(v[5])<<20)/n/(1<<20)*(1<<20);
 buf=aligned_alloc(4096,8<<20);for(int i=0;i<8<<20;i++)buf[i]=rand();char p[99];pthread_t t[4096];
 for(int i=0;i<n;i++){sprintf(p,"%s/s%d",dir,i);int fd=fds[i]=open(p,O_CREAT|O_RDWR|(strchr(mode,'d')?O_DIRECT:0),0600);unlink(p);
  if(strchr(mode,'f'))fallocate(fd,0,0,room); if(strchr(mode,'z'))for(long a=0;a<room;a+=1<<20)pwrite(fd,buf,1<<20,a);}
 sync();long a[17],b[17];stat_(a);double t0=now(),c0=cpu();end=t0+2;
 for(long i=0;i<n;i++)pthread_create(t+i,0,run,(void*)i);for(int i=0;i<n;i++)pthread_join(t[i],0);
 double s=now()-t0;stat_(b);
 printf("%s %ldx%ldK: %.0f/s %.0fMB/s w%.2f f%.2f fms%.1f cpu/GB %.1f\n",mode,n,len>>10,done/s,done*len/s/1e6,(b[4]-a[4]+0.)/done,(b[15]-a[15]+0.)/done,(b[16]-a[16])/(b[15]-a[15]+.01),(cpu()-c0)/(done*len/1e9));}
